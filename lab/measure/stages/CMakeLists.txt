kestrel_part(stages LINKS kestrel_updater kestrel_engine)
