include(${PROJECT_SOURCE_DIR}/cmake/protocol.cmake)
kestrel_protocol(etcd)
kestrel_part(log LINKS kestrel_etcd_protocol kestrel_os kestrel_record PACKAGES libcrypto libxxhash)
