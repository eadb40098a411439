kestrel_part(core
  LINKS kestrel_page_codec kestrel_page_logs kestrel_wire
  TEST_LINKS kestrel_broadcast kestrel_store)
