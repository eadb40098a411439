kestrel_part(page_codec LINKS kestrel_bits)
# The decoder's loops over lanes must become vector instructions, and not calls of memset or branches.
if(NOT KESTREL_SANITIZE)
  target_compile_options(kestrel_page_codec PRIVATE $<$<CONFIG:Release>:-O3>)
endif()
target_compile_options(kestrel_page_codec PRIVATE -fno-trapping-math
                       $<$<CXX_COMPILER_ID:GNU>:-fno-tree-loop-distribute-patterns>)
