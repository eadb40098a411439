kestrel_part(load LINKS kestrel_config kestrel_import kestrel_os kestrel_publish PACKAGES hiredis libxxhash openssl)
