add_library(kestrel_hidden_locks STATIC hidden_locks.cpp)
if(KESTREL_SANITIZE STREQUAL "thread")
  target_link_libraries(kestrel_record PRIVATE kestrel_hidden_locks)  # Every program links that part.
endif()
