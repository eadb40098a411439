// Keeps a long-running process's resident memory to what it uses.
#pragma once

namespace kestrel::os {

/// Unmaps the code and constants that start-up has touched, in the program and its libraries. What is used
/// again comes back from the page cache. It also drops a debugger's breakpoints.
void release_startup_pages();

}  // namespace kestrel::os
