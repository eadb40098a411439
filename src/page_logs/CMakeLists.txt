kestrel_part(page_logs LINKS kestrel_codec)
