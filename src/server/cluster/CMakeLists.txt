include(${PROJECT_SOURCE_DIR}/cmake/protocol.cmake)
kestrel_protocol(etcd_disk kestrel_etcd_protocol)
kestrel_protocol(supervisor kestrel_etcd_protocol)
kestrel_part(cluster
  LINKS kestrel_config kestrel_etcd_log kestrel_etcd_disk_protocol kestrel_supervisor_protocol
  PACKAGES libcrypto libisal spdlog)
