kestrel_part(broadcast LINKS kestrel_files kestrel_page_training kestrel_repair kestrel_report_codec kestrel_seats kestrel_store
             TEST_SHARDS 12)
