kestrel_part(importer LINKS kestrel_csv kestrel_store TEST_LINKS kestrel_os)
