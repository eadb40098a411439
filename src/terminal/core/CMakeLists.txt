kestrel_part(core LINKS kestrel_page_codec kestrel_repair kestrel_report_codec TEST_LINKS kestrel_broadcast
  TEST_SHARDS 8)
