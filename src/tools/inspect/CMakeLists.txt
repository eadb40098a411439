kestrel_part(inspect LINKS kestrel_cipher kestrel_files kestrel_os kestrel_repair PACKAGES libisal TEST_LINKS kestrel_core)
if(TARGET inspect_test)
  target_compile_definitions(inspect_test PRIVATE KESTREL_RELEASES="${PROJECT_SOURCE_DIR}/tests/releases")
endif()
