# A Python publisher could not connect by name once the main thread had ended

**Found by** a model tester, on real processes.

**How it showed.** A program made a publisher for `localhost`, started a thread that published, and let its main thread
return. When the server restarted, the thread got `PublisherStopped`, with "cannot schedule new futures after shutdown".
If the main thread joined the other, publishing went on.

**Cause.** `asyncio.open_connection` looks a name up in a `ThreadPoolExecutor`. Python shuts those when the main thread
ends, though other threads go on. Every `TRYAGAIN` makes the publisher connect again.

**Fix.** The publisher's loop looks each name up in a thread of its own, which costs a thread for each connection by name.

**Test.** `test_a_publisher_finds_a_server_by_name_after_the_main_thread_has_ended`.
