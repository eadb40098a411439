kestrel_part(loader
  LINKS kestrel_config kestrel_loads kestrel_os kestrel_resp kestrel_importer
  PACKAGES hiredis openssl
  TEST_LINKS kestrel_sequencer)
