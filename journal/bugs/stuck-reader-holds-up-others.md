# A program that was stuck on a large answer held up its user's others

**Found by** a model tester, on real processes.

**How it showed.** An attached program read answers of 80 MB, and was paused at random. In 7 pauses of 12, another
program's read of 3,000 prices waited, for up to 4.9 s, and a new watch of them gave neither an answer nor a cause for 2
s. Without pauses the longest wait was 0.25 s.

**Cause.** `GuestService::reply_with` holds its lease until the send has stalled for 5 s, and one answer can take a
user's whole allowance for calls in transit. Other answers over 32 KiB are then `contended`, which a watch takes for no
news.

**Fix.** A call counts for at most 64 MiB, and a program gets no more once it has that much. So it never has all of its user's 128.

**Cost.** Four of the largest answers can be in transit at once, not two. Two stuck programs can still hold up a third for 5 s.

**Test.** `test_a_program_that_is_stuck_on_a_large_answer_holds_up_no_other`.

`Guests.NorDoTwoWithTheLargestAnswers` is the expected failure for two programs.
