kestrel_part(setup
  LINKS kestrel_checkpoint kestrel_cluster kestrel_import kestrel_server kestrel_server_config kestrel_wire
  PACKAGES libcrypto)
