kestrel_part(store LINKS kestrel_record TEST_LINKS kestrel_codec)
