// The structs of the C interface, each with the C++ values that it points into.
#pragma once

#include <forward_list>

#include "kestrel/kestrel.h"
#include "kestrel/valuation.h"

namespace kestrel::bindings {

/// Structs, and a list of pointers to them that ends with null.
template <class Item>
class CList {
 public:
  void add(const Item& item) { pointers_.insert(pointers_.end() - 1, &items_.emplace_front(item)); }
  [[nodiscard]] const Item* const* get() const { return pointers_.data(); }

 private:
  std::forward_list<Item> items_;
  std::vector<const Item*> pointers_{nullptr};
};

/// The stamp outlives it.
struct CStamp : kestrel_stamp {
  explicit CStamp(const Stamp& stamp);
  CStamp(const CStamp&) = delete;
  CStamp& operator=(const CStamp&) = delete;

  std::vector<const char*> names;
};

struct CAnswer : kestrel_answer {
  explicit CAnswer(Answer flat, bool has_only_changes = false);

  Answer answer;
  CStamp own_stamp{answer.stamp};
  CList<kestrel_column> own_columns;
  CList<kestrel_omission> omissions;
};

struct CValuation : kestrel_valuation {
  explicit CValuation(PortfolioValue made);

  PortfolioValue value;
  CStamp own_stamp{value.stamp};
  CList<kestrel_total> own_totals;
};

}  // namespace kestrel::bindings
