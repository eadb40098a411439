kestrel_part(simulate LINKS kestrel_generate kestrel_engine kestrel_core TEST_SHARDS 8)
