include(${PROJECT_SOURCE_DIR}/cmake/protocol.cmake)
kestrel_protocol(peer)
kestrel_part(peers
  LINKS kestrel_checkpoint kestrel_cluster kestrel_failover kestrel_resp kestrel_settings kestrel_peer_protocol
  PACKAGES spdlog)
