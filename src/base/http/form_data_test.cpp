#include "base/http/form_data.h"

#include <gtest/gtest.h>

#include "base/record/basics.h"

namespace kestrel::http {
namespace {

const std::string kType = "multipart/form-data; boundary=cut";

TEST(FormData, AnyContentComesBackAsItWas) {
  for (const std::string& content : std::vector<std::string>{"",
                                                             "\n",
                                                             "\r",
                                                             "a\r\n",
                                                             "\r\n\r\n",
                                                             "a\r\r",
                                                             {'\0', '\xff', '\n'},
                                                             "\r\n--kestrel-form-0--\r\n"}) {
    const Form form{{"aliases", content}, {"holdings", content + "x" + content}};
    const auto [type, body] = encode_form(form);
    EXPECT_EQ(parse_form(type, body), form);
  }
}

TEST(FormData, AnotherTypeIsOneUnnamedPart) {
  EXPECT_EQ(parse_form("text/csv; boundary=cut", "--cut--"), (Form{{"", "--cut--"}}));
  EXPECT_EQ(parse_form("", "a"), (Form{{"", "a"}}));
}

TEST(FormData, ReadsWhatStockClientsWrite) {
  const Form wanted{{"holdings", "a,1\n--cutlery"}};
  for (const char* head :
       {"Content-Disposition: form-data; name=holdings; filename*=utf-8''a.csv",
        "Content-Type: text/csv; name=other\r\ncontent-disposition:form-data;NAME=\"holdings\"",
        R"(Content-Disposition: form-data; filename="é\"; name=x"; name="holdings")",
        "Content-Disposition: form-data;\r\n name=\"holdings\""}) {
    const std::string body =
        "preamble\r\n--cut \r\n" + std::string(head) + "\r\n\r\na,1\n--cutlery\r\n--cut--\r\nend";
    EXPECT_EQ(parse_form(kType, body), wanted) << head;
  }
  EXPECT_EQ(
      parse_form("Multipart/Form-Data ; charset=utf-8; boundary=\"--=_a b\"",
                 "----=_a b\nContent-Disposition: form-data; name=holdings\n\na,1\n--cutlery\n----=_a b--"),
      wanted);
}

TEST(FormData, AFormThatIsCutShortAnywhereIsRefused) {
  const auto [type, body] = encode_form({{"aliases", "a,b\r\n"}, {"holdings", "a,1\r\nb,2"}});
  for (std::size_t size = 0; size < body.rfind("\r\n"); ++size)
    EXPECT_THROW(parse_form(type, body.substr(0, size)), InputError) << size;
}

TEST(FormData, AMalformedFormIsRefused) {
  EXPECT_THROW(parse_form("multipart/form-data", "----"), InputError);
  for (const std::string& part : std::vector<std::string>{
           "", "\r\na\r\n", "Content-Disposition: form-data\r\n\r\na\r\n",
           "Content-Disposition: form-data; name=a" + std::string(20'000, ';') + "\r\n\r\na\r\n"})
    EXPECT_THROW(parse_form(kType, "--cut\r\n" + part + "--cut--"), InputError) << part;
  const auto [type, body] = encode_form({{"a", ""}, {"b", ""}, {"c", ""}, {"d", ""}, {"e", ""}, {"f", ""}});
  EXPECT_THROW(parse_form(type, body), InputError);
}

}  // namespace
}  // namespace kestrel::http
