kestrel_part(codecs
  LINKS kestrel_updater kestrel_page_training kestrel_report_codec)
