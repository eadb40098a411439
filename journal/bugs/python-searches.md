# Python's searches forgot their conditions, or misspelled them

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| An asyncio search whose `where` was a generator gave every record, in 9 of about 5,700 calls. | A call whose answer has lapsed is made again. Only the keys and the fields were copied for that. | Every argument of a repeated call is copied, also within a mapping. |
| A search for a member of an `Enum` found nothing. | It was spelled by `str`, which gives its name. | Its value is spelled, as the publisher does. |

**Test.** `test_python_searches_for_an_enums_value_and_asyncio_repeats_a_search_whole`.
