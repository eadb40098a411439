kestrel_part(runtime LINKS kestrel_config kestrel_os kestrel_core
             TEST_LINKS kestrel_sharing kestrel_broadcast kestrel_store)
