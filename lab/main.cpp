// kestrel-lab: workloads, the bench and the simulation.
#include <iostream>

#include "lab/command.h"

int main(int argc, char** argv) try {
  CLI::App app("Generates workloads, and plays them against Kestrel Feed.", "kestrel-lab");
  app.require_subcommand(1);
  for (const auto add_commands : kestrel::lab::Registration::all()) add_commands(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  std::cerr << "kestrel-lab: " << error.what() << '\n';
  return 1;
}
