include(${PROJECT_SOURCE_DIR}/cmake/protocol.cmake)
kestrel_protocol(peer)
kestrel_part(server
  LINKS kestrel_broadcast kestrel_checkpoint kestrel_cluster kestrel_codec kestrel_peer_protocol kestrel_publish
        kestrel_server_config kestrel_table
  PACKAGES cpp-httplib openssl prometheus-cpp-core spdlog)
