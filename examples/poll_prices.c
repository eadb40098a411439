/* Watches the keys that start with a prefix from an event loop, for a number of answers.
 *
 *     poll_prices terminal.toml PREFIX FIELD ANSWERS */
#include <kestrel/kestrel.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>

static void check(kestrel_code code) {
  if (code == KESTREL_OK || code == KESTREL_NOTHING) return;
  fprintf(stderr, "%s: %s\n", kestrel_cause(), kestrel_reason());
  if (code != KESTREL_WAITING && code != KESTREL_STALE) exit(1);
}

static void print(const kestrel_answer* answer) {
  printf("%llu", (unsigned long long)answer->stamp->version);
  for (size_t row = 0, length = 0; row < answer->row_count; ++row) {
    char value[100];
    const char* key = kestrel_answer_key(answer, row, &length);
    kestrel_answer_spell(answer, row, 0, value, sizeof value);
    printf(" %.*s=%s", (int)length, key, value);
  }
  puts(answer->more ? " and more" : "");
  fflush(stdout);
}

int main(int count, char** arguments) {
  if (count != 5) {
    fprintf(stderr, "usage: poll_prices terminal.toml PREFIX FIELD ANSWERS\n");
    return 1;
  }
  kestrel_terminal* terminal = NULL;
  kestrel_request* request = NULL;
  kestrel_watch* watch = NULL;
  check(kestrel_open(arguments[1], NULL, KESTREL_AUTOMATIC, &terminal));
  check(kestrel_request_new(&request));
  check(kestrel_request_set_prefix(request, arguments[2], 1000));
  check(kestrel_request_add_field(request, arguments[3]));
  check(kestrel_watch_new(terminal, request, 0, &watch));

  struct pollfd polled = {.fd = kestrel_watch_descriptor(watch), .events = POLLIN};
  for (int left = atoi(arguments[4]); left > 0;) {
    kestrel_answer* answer = NULL;
    poll(&polled, 1, -1);
    check(kestrel_watch_next(watch, 0, &answer));
    if (answer == NULL) continue;
    print(answer);
    kestrel_answer_free(answer);
    --left;
  }
  kestrel_watch_free(watch);
  kestrel_request_free(request);
  kestrel_terminal_free(terminal);
  return 0;
}
