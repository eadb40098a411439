include(${PROJECT_SOURCE_DIR}/cmake/protocol.cmake)
kestrel_protocol(etcd)
kestrel_part(etcd_log LINKS kestrel_os kestrel_etcd_protocol PACKAGES libxxhash absl_synchronization)
