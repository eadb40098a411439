kestrel_part(loader
  LINKS kestrel_config kestrel_os kestrel_resp kestrel_importer
  PACKAGES hiredis libxxhash openssl)
