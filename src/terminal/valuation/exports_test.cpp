// Files in the shapes that brokers, banks, funds and their customers give them. All were written for this
// test.
#include <gmock/gmock.h>

#include "terminal/valuation/test_market.h"

namespace kestrel::valuation {
namespace {

std::string worth_of_saved(const std::string& text, const std::string& quantity_column = "") {
  return worth(text + "\n", {.quantity_column = quantity_column}, "",
               R"({"price": "last", "currency": "currency"})");
}

struct Export {
  const char* text;
  const char* right;
  const char* quantity_column = "";
};

constexpr auto kOrdinary = std::to_array<Export>({
    {"Symbol,Type,Qty / AAA,Growth,10 / BBB,Dividend,5", "200 USD"},
    {"Symbol,Qty,Closing Price,Closing Date / AAA,10,10.00,2024-01-02 / BBB,5,20.00,2024-01-02", "200 USD"},
    {"Account,Symbol,Exchange,Qty / X,AAA,NASDAQ,4 / Y,AAA,NasdaqGS,6", "100 USD"},
    {"Symbol,Qty,Cost / AAA,10,80.00 / AAA,10,95.00 / AAA,20,210.00", "400 USD"},
    {"Symbol,Qty,Avg Cost / AAA,10,8.00 / AAA,10,9.50 / AAA,20,10.50", "400 USD"},
    {"Total value,200.00 /  / Symbol,Qty / AAA,10 / BBB,5", "200 USD"},
    {"Total value,190.00 /  / Symbol,Qty,Price / AAA,10,9.00 / BBB,5,20.00", "200 USD"},
    {"Symbol,Qty,Sector / AAA,10,Tech / BBB,5", "200 USD"},
    {"Symbol,Qty,Price / AAA,10,0.83", "100 USD"},
    {"\"Positions for account Individual ...123 as of 04:15 PM ET, 2024/01/02\" /  / Symbol,Description,Qty "
     "(Quantity),Price,Price Chng % (Price Change %),Mkt Val (Market Value),Day Chng $ (Day Change $),Cost "
     "Basis,Gain $ (Gain/Loss $),Ratings,Reinvest?,Reinvest Capital Gains?,% of Acct (% of Account),Security "
     "Type / AAA,ALPHA INC,10,$10.00,0.5%,$100.00,$0.50,$80.00,$20.00,B,No,N/A,40%,Equity / BBB,BETA "
     "ETF,5,$20.00,-1%,$100.00,-$1.00,$120.00,-$20.00,--,Yes,Yes,40%,ETFs & Closed End Funds / Cash & Cash "
     "Investments,--,--,--,--,$50.00,$0.00,--,--,--,--,--,20%,Cash and Money Market / Account "
     "Total,--,--,--,--,$250.00,-$0.50,$200.00,$0.00,--,--,--,--,--",
     "250 USD"},
    {"Account Number,Account Name,Symbol,Description,Quantity,Last Price,Last Price Change,Current "
     "Value,Today's Gain/Loss Dollar,Today's Gain/Loss Percent,Total Gain/Loss Dollar,Total Gain/Loss "
     "Percent,Percent Of Account,Cost Basis Total,Average Cost Basis,Type / "
     "Z12345678,Individual,SPAXX**,HELD IN MONEY MARKET,,,,$50.00,,,,,20.00%,,,Cash / "
     "Z12345678,Individual,AAA,ALPHA "
     "INC,10,$10.00,+$0.10,$100.00,+$1.00,+1.01%,+$20.00,+25.00%,40.00%,$80.00,$8.00,Cash / "
     "Z12345678,Individual,BBB,BETA "
     "INC,5,$20.00,-$0.20,$100.00,-$1.00,-0.99%,-$10.00,-9.09%,40.00%,$110.00,$22.00,Margin /  / \"The data "
     "and information in this spreadsheet is provided to you solely for your use and is not for "
     "distribution.\" / \"Date downloaded 01/02/2024 4:15 PM ET\"",
     "250 USD"},
    {"Account Number,Investment Name,Symbol,Shares,Share Price,Total Value, / 12345678,ALPHA "
     "INC,AAA,10,10.00,100.00, / 12345678,BETA INC,BBB,5,20.00,100.00,",
     "200 USD"},
    {"Account Summary / Account,Net Account Value,Total Gain $,Total Gain %,Day's Gain Unrealized "
     "$,Available For Withdrawal / Brokerage -1234,200.00,10.00,5.26,1.00,0.00 /  / View Summary - All "
     "Positions / Symbol,Last Price $,Change $,Change %,Quantity,Price Paid $,Day's Gain $,Total Gain "
     "$,Total Gain %,Value $ / AAA,10.00,0.10,1.01,10,8.00,1.00,20.00,25.00,100.00 / "
     "BBB,20.00,0.00,0.00,5,22.00,0.00,-10.00,-9.09,100.00 / TOTAL,,,,,190.00,1.00,10.00,5.26,200.00",
     "200 USD"},
    {"Instrument,Qty.,Avg. cost,LTP,Cur. val,P&L,Net chg.,Day chg. / "
     "AAA,10,8.00,10.00,100.00,20.00,25.00,0.5 / BBB,5,22.00,20.00,100.00,-10.00,-9.09,-0.1",
     "200 USD"},
    {"Financial Instrument,Position,Avg Price,Last,Unrealized P&L,Realized P&L,Daily P&L / "
     "AAA,10,8.00,10.00,20.00,3.50,1.00 / BBB,-2,22.00,20.00,4.00,0,0.40",
     "60 USD"},
    {"Symbol,Quantity,Cost,Mark,Net Liq,P/L Open / AAA,10,-80.00,10.00,100.00,20.00 / "
     "BBB,-2,44.00,20.00,-40.00,4.00",
     "60 USD"},
    {"Symbol,Current Price,Date,Time,Change,Open,High,Low,Volume,Trade Date,Purchase "
     "Price,Quantity,Commission,High Limit,Low Limit,Comment / AAA,10.00,2024/01/02,16:00 "
     "EST,0.1,9.9,10.1,9.8,123456,20230102,4.00,10,1.00,14,7,long term hold",
     "100 USD"},
    {"Ticker,Shares,Avg Cost,Purchase Date,Sector,Dividend Yield,Target Price,Notes / "
     "AAA,10,3.20,2019-04-01,Tech,1.2%,14,add on dips / BBB,5,18.00,2022-02-01,Energy,4.0%,30,",
     "200 USD"},
    {"My Portfolio / Ticker,Shares / AAA,10", "100 USD"},
    {"John's Roth IRA / Holdings as of March 31, 2024 / Ticker,Shares / AAA,10", "100 USD"},
    {"Acme Capital LLC / Position report / Client,Jane Doe / Account,U1234567 / Base currency,USD / "
     "Ticker,Shares / AAA,10",
     "100 USD"},
    {"Acme Positions / Symbol,Qty,Price,Value / AAA,10,10.00,100.00", "100 USD"},
    {"Zürich report /  / Ticker,Shares / AAA,10", "100 USD"},
    {"Depotübersicht vom 02.01.2024 / Kunde;Max Mustermann /  / "
     "ISIN;Wertpapiername;Stück/"
     "Nominale;Einheitskennzeichen;Einstandskurs;Währung;Einstandswert;Bewertungskurs;Zeit;Handelsplatz;"
     "Kurswert;Gewinn/Verlust / EEE;Epsilon AG;10;Stück;4,00;EUR;40,00;5,00;17:35;Xetra;50,00;10,00 / "
     ";;;;;;40,00;;;Depot-Gesamtwert;50,00;10,00",
     "50 EUR"},
    {"Symbol;Stück;Kaufkurs;Kaufdatum;Branche / EEE;10;4,00;02.01.2023;Chemie", "50 EUR"},
    {"Portefeuille au 02/01/2024 / Libellé;ISIN;Quantité;Prix de revient;Cours;Valorisation;+/- value "
     "latente;Poids / Epsilon;EEE;10;4,00;5,00;50,00;10,00;100,00%",
     "50 EUR"},
    {"Product,Symbool/ISIN,Aantal,Slotkoers,Lokale waarde,,Waarde in EUR / "
     "EPSILON,EEE,10,\"5,00\",EUR,\"50,00\",\"50,00\" / ALPHA,AAA,10,\"10,00\",USD,\"100,00\",\"92,00\"",
     "100 USD; 50 EUR"},
    {"Titolo;ISIN;Mercato;Strumento;Valuta;Quantità;P.zo medio di carico;Valore di carico;P.zo di "
     "mercato;Valore di mercato €;Var% / EPSILON;EEE;MTA;Azione;EUR;10;4,00;40,00;5,00;50,00;25,00",
     "50 EUR"},
    {"Cartera de valores / Ticker;Nombre;Cantidad;Precio medio;Último;Valor de mercado / EEE;Epsilon "
     "SA;10;4,00;5,00;50,00",
     "50 EUR"},
    {"Kontonummer;Namn;Symbol;Volym;Marknadsvärde;GAV;Valuta;Land;Typ / "
     "1234567;Alpha;AAA;10;100,00;8,00;USD;US;STOCK / 1234567;Beta;BBB;5;100,00;22,00;USD;US;FUND",
     "200 USD", "Volym"},
    {"Symbol,Nimi,Qty / AAA,Alpha Oyj,10 / BBB,Beta Oyj,5", "200 USD"},
    {"Symbol,Laji,Qty,Price,Hankinta,Value,Tuotto / AAA,Osake,10,10.00,80.00,100.00,20.00 / "
     "BBB,Rahasto,5,20.00,110.00,100.00,-10.00",
     "200 USD"},
    {"Symbol,Qty,Currency,Price,Value,FX Rate / AAA,10,USD,10,100,1 / EEE,10,EUR,5,50,1.08 / "
     "Total,,,,154.00,",
     "100 USD; 50 EUR"},
    {"Symbol,Qty,Currency,Price,Value / AAA,10,USD,10,100 / EEE,10,EUR,5,50 / Total,,,,154.00",
     "100 USD; 50 EUR"},
    {"Symbol,Qty,Arvo / AAA,10,100.00 / BBB,5,100.00 / Total,,200.00", "200 USD"},
    {"Symbol,Qty,Cost Basis / AAA,10,80.00 / BBB,5,90.00 / Total,15,170.00", "200 USD"},
    {"Symbol,Qty,Price / AAA,10,10.00 / BBB,5,20.00 / Total,,200.00", "200 USD"},
    {"Ticker,Shares,Weight (%) / AAA,30,74.6 / BBB,5,24.9", "400 USD"},
    {"Ticker,Shares,Weight / AAA,30,0.75 / BBB,5,0.25", "400 USD"},
    {"Ticker,Shares,Target Weight / AAA,30,20% / BBB,5,10%", "400 USD"},
    {"date,fund,company,ticker,cusip,shares,market value ($),weight (%) / 01/02/2024,ARKX,ALPHA "
     "INC,AAA,00000A101,30,$300.00,75.00% / 01/02/2024,ARKX,BETA INC,BBB,00000B101,5,$100.00,25.00%",
     "400 USD"},
    {"Symbol,Qty,Mult,Price,Value,Asset Class / AAA,10,1,10,100,STK / AAA240621C10,-1,100,3.10,-310,OPT",
     "-100 USD"},
    {"2 positions / Symbol,Qty / AAA,10 / BBB,5", "200 USD"},
    {"Individual ...123 / Symbol,Qty,Value / AAA,10,100 /  / Contributory ...456 / Symbol,Qty,Value / "
     "BBB,5,100",
     "200 USD"},
    {"Symbol,Qty,Price,Value / AAA,10,13,130 / BBB,5,12,60", "200 USD"},
    {"Symbol,Qty,Held At,Holding Period / AAA,10,Fidelity,Short Term / BBB,5,Vanguard,Long Term", "200 USD"},
    {"Symbol,Qty,52 Week High,52 Week Low,P/E Ratio,Market Cap,Ex-Dividend Date,Last / "
     "AAA,10,12,7,15.2,1.2B,2024-02-01,10.00",
     "100 USD"},
    {"Symbol,Qty,Unit / AAA,10,shares", "100 USD"},
    {"Action,Time,ISIN,Ticker,Name,No. of shares,Price/share,Currency (Price/share),Exchange "
     "rate,Total,Currency (Total),ID / Market buy,2024-01-02 "
     "10:00,US0000000001,AAA,Alpha,10,9.00,USD,1.00,90.00,USD,EOF123456",
     "100 USD", "No. of shares"},
    {"Name,Symbol,Quantity,Average Cost,Total Return,Equity / Alpha,AAA,10,8.00,20.00,100.00", "100 USD"},
    {"Code,Symbol,Units,Purchase $,Last $,Mkt Value $,Profit/Loss $,Wgt % / "
     "1,AAA,10,8.00,10.00,100.00,20.00,100",
     "100 USD"},
    {"Symbol,Qty,Asset Class,Sector,Region,Broker / AAA,10,US Large Cap,Tech,North America,IBKR / "
     "BBB,5,International Equity,Energy,Europe,Schwab",
     "200 USD"},
    {"Symbol,Quantity,Cost Basis Method,Cost Basis / AAA,10,FIFO,80.00", "100 USD"},
    {"Symbol,Quantity,Last Updated,Owner / AAA,10,2024-01-02,Jane", "100 USD"},
    {"Fondsposition per,\"01.Mär.2022\" /  / Symbol,Qty,Price,Value / AAA,10,10,100", "100 USD"},
    {"Open Positions as of 2024-01-02 16:00 EST / Symbol,Qty / AAA,10", "100 USD"},
    {"Positions - Joint Tenant / Symbol,Qty,Price,Value / AAA,10,10,100", "100 USD"},
    {"Positions held at Acme Bank / Symbol,Qty,Price,Value / AAA,10,10,100", "100 USD"},
    {"Consolidated position statement / Symbol,Qty,Price,Value / AAA,10,10,100", "100 USD"},
    {"Position Statement for 123456789 (margin) on 1/2/24 16:00:00 / Symbol,Qty,Price,Value / AAA,10,10,100",
     "100 USD"},
    {"Equity positions (USD) / Symbol,Qty / AAA,10", "100 USD"},
    {"Posición global a 02/01/2024 / Ticker;Cantidad;Precio;Valor / EEE;10;5,00;50,00", "50 EUR"},
    {"Positions du compte titres au 02/01/2024 / ISIN;Quantité;Cours;Valeur / EEE;10;5,00;50,00", "50 EUR"},
    {"Posizione titoli al 02/01/2024 / ISIN;Quantità;Prezzo;Valore / EEE;10;5,00;50,00", "50 EUR"},
    {"Depotpositionen per 02.01.2024 / ISIN;Stück;Kurs;Wert / EEE;10;5,00;50,00", "50 EUR"},
    {"Daily position report / Generated: 2024-01-02 / Symbol,Qty / AAA,10", "100 USD"},
    {"End-of-day positions / Symbol,Qty / AAA,10", "100 USD"},
    {"Portfolio snapshot / Prepared for: Jane Doe / Prepared by: Acme Advisers / Symbol,Qty / AAA,10",
     "100 USD"},
    {"Vanguard / Symbol,Qty,Value / AAA,10,100.00", "100 USD"},
    {"iShares Core S&P 500 ETF / Symbol,Qty / AAA,10", "100 USD"},
    {"Short-Term Bond Fund / Symbol,Qty,Value / AAA,10,100.00", "100 USD"},
    {"Long/Short Equity Fund / Symbol,Qty,Value / AAA,10,100.00", "100 USD"},
    {"Client Name:,Mr J Smith / Client Number:,1234567 / Spreadsheet created at,02-01-2024 10:00 / Stock "
     "value:,100.00 / Number of holdings:,1 /  / Symbol,Stock,Units "
     "held,Price,Value,Cost,Gain/loss,Gain/loss (%) / AAA,Alpha,10,10.00,100.00,80.00,20.00,25.00",
     "100 USD"},
    {"Total gain/loss,12.00 / Total cost,88.00 / Total return,5.00 / Total value,100.00 / Symbol,Qty,Value / "
     "AAA,10,100.00",
     "100 USD"},
    {"Total day change,1.20 / Total buying power,500.00 / Symbol,Qty,Value / AAA,10,100.00", "100 USD"},
    {"Account,123-456.78 / Symbol,Qty,Value / AAA,10,100.00", "100 USD"},
    {"NAV per share,25.10 / Symbol,Qty,Value / AAA,10,100.00", "100 USD"},
    {"Symbol,Description,Qty,Price,Value,Sector / AAA,Alpha Short Duration,10,10,100,Short Government",
     "100 USD"},
    {"Symbol,Qty,Price,Value,Notes / AAA,10,10,100,watch earnings in May", "100 USD"},
    {"Symbol,Qty,Price,Value,Gain Type / AAA,10,10,100,Short", "100 USD"},
    {"Symbol,Qty,Price,Value,Unrealized Gain,Cost Basis,Realized Gain / AAA,10,10,100,20,80,20", "100 USD"},
    {"Symbol,Qty,Price,Value,Day Gain,Cost Basis / AAA,10,10,100,-2.00,98.00", "100 USD"},
    {"Symbol,Qty,Price,Value,Weight / AAA,10,10,100,33% / BBB,5,20,100,33% / Cash,,,$100,33%", "300 USD"},
    {"Symbol,Qty,Price,Value,Allocation / AAA,10,10,100,Core / BBB,5,20,100,Satellite", "200 USD"},
    {"Symbol,Qty,Price,Value,Gain,Gain % / AAA,10,10,100,20,25% / Total,,,100,20,25%", "100 USD"},
    {"Symbol,Qty,Avg Cost,Price / AAA,10,8,10 / BBB,5,18,20 / Total,15,,", "200 USD"},
    {"Symbol,Qty,Price,Change,Beta / AAA,10,10,0.1,1.2 / BBB,5,20,0.2,0.8 / Total,15,,,1.0", "200 USD"},
    {"Symbol,Quantity,Price,Currency,Exchange,Account Type,Date / AAA,10,10,USD,NYSE,TFSA,2024-01-02",
     "100 USD"},
    {"Symbol,Quantity,Asset Name / AAA,10,Zeta Corp", "100 USD"},
    {"Symbol,Quantity,Security / AAA,10,Zeta Corp", "100 USD"},
    {"Symbol,Quantity,Name,Description / AAA,10,Zeta Corp,Common stock of Zeta", "100 USD"},
    {"Symbol,Quantity,Exchange Code,Country of Risk,Currency Name,Price Source / AAA,10,XNAS,US,US "
     "Dollar,Close",
     "100 USD"},
    {"Symbol,Quantity,Last,Div. Frequency,Est. Annual Income,Current Yield / AAA,10,10,Quarterly,2.00,2%",
     "100 USD"},
    {"Symbol,Quantity,Status,Side / AAA,10,Open,Long", "100 USD"},
    {"Symbol,Quantity,Unit Cost,Total Cost,Date Added / AAA,10,8,80,2023-01-02", "100 USD"},
    {"Symbol,Quantity,Price / AAA,10,$9.50 / BBB,5,Not priced", "200 USD"},
    {"#,Symbol,Quantity / 1,AAA,10 / 2,BBB,5", "200 USD"},
    {",Symbol,Quantity / 0,AAA,10 / 1,BBB,5", "200 USD"},
    {"S.No.,Symbol,Quantity,Series / 1,AAA,10,EQ / 2,BBB,5,EQ", "200 USD"},
});

/// In each, the plain reading is wrong or rows are missing.
constexpr auto kTreacherous = std::to_array<const char*>({
    "Symbol,Qty,Notes / AAA,10,sold half in 2021",
    "Symbol,Qty,Avg Cost,Price,Value,P/L / AAA,10,8,10,100,20 / BBB,5,25,20,100,25",
    "Symbol,Qty,Hankinta,Price,Value,Tuotto / BBB,5,125.00,20,100,25.00",
    "Symbol,Qty,Cost,Price,Value,Realized Gain / BBB,5,80.00,20,100,20.00",
    "Symbol,Qty,Avg Cost,Last,Unrealized P/L / BBB,2,18.00,20.00,400.00",
    "Symbol,Qty,Cost Basis,Market Value / AAA,10,80,100 / BBB,5,-90,100",
    "Symbol,Qty,Book Value / BBB,5,(90.00)",
    "Symbol,Qty,Point Value / BBB,2,50",
    "Symbol,Qty,Price Factor / BBB,2,0.01",
    "Symbol,Qty,Position Size / BBB,2,200",
    "Symbol,Qty,Ownership % / BBB,2,50%",
    "Symbol,Qty,Shares per ADR / BBB,2,4",
    "Symbol,Qty,Sale Proceeds / BBB,5,100.00",
    "Symbol,Qty,Myyntipäivä / AAA,10, / BBB,5,2024-01-02",
    "Symbol,Qty,Laji / AAA,10,Stock / BBB,2,Option",
    "Symbol,Qty,Category / AAA,10,Stocks / BBB,2,Options",
    "Symbol,Qty,Category / AAA,10,Long positions / BBB,2,Short positions",
    "Symbol,Qty,Tapahtuma / AAA,10,Osto / BBB,2,Myynti / EEE,1,Osinko / JJJ,1,Osto / NA,3,Siirto",
    "Symbol,Side,Qty,Tila / AAA,Long,10,Auki / BBB,Long,5,Suljettu",
    "Symbol,Qty,Tila / AAA,10,Auki / BBB,5,Suljettu / EEE,-2,Auki",
    "Symbol,Quantity (lots) / BBB,2",
    "Symbol,Qty (sold) / BBB,2",
    "Symbol,Qty (short),Price,Value / BBB,2,20,40",
    "Symbol,Qty / BBB,2 contracts",
    "Symbol,Qty,Value / BBB,5,Myyty",
    "Symbol,Qty,Notes / AAA,10, / BBB,5,position closed in May",
    "Lyhyet positiot / Symbol,Qty,Price,Value / BBB,5,20,100",
    "Krótkie pozycje 31.12.2024 / Symbol,Qty / BBB,5",
    "Short positions / Account 12345 / Symbol,Qty,Price,Value / BBB,5,20,100",
    "Securities Borrowed / Symbol,Qty / BBB,5",
    "Wish List / Symbol,Qty / BBB,5",
    "空売り / Symbol,Qty / BBB,5",
    "Report type,Proposed trades / Symbol,Qty / BBB,5",
    "Symbol,Qty / AAA,10 /  / Myydyt 31.12.2024 / Symbol,Qty / BBB,5",
    "Symbol,Qty / AAA,10 / Quantities are in lots of 100.",
    "Symbol,Qty / AAA,10 / Results are truncated to the first page.",
    "40 positions / Symbol,Qty / AAA,10",
    "Holdings (40) / Symbol,Qty / AAA,10",
    "Portfolio,9000.00 /  / Symbol,Qty,Value / AAA,10,100.00",
    "Depot: 9.000,00 EUR / Symbol;Stück;Wert / EEE;10;50,00",
    "Total value,900.00 /  / Symbol,Qty / AAA,10",
    "Total value,900.00 /  / Symbol,Qty,Price / AAA,10,10.00",
    "Symbol,Qty / AAA,10 / Total: 9500",
    "Symbol,Qty,Cost / AAA,10,80.00 / Total,,950.00",
    "Symbol,Qty,Arvo / AAA,10,100.00 / Total,10,9500.00",
    "Symbol,Qty,Price,Value / AAA,10,10,100 / Total,,9500.00,",
    "Symbol,Qty,Currency,Price,Value / AAA,10,USD,10,100 / EEE,10,EUR,5,50 / Total,,,,70",
    "Symbol,Qty,Currency,Price,Value,FX Rate / AAA,10,USD,10,100,1 / EEE,10,EUR,5,50,1.08 / Total,,,,164.00,",
    "Symbol,Qty,Price,Value,% of Portfolio / AAA,10,10,100,30% / BBB,5,20,100,30%",
    "Symbol,Qty,Weight / AAA,30,150% / BBB,5,50%",
    "Symbol,Qty,Weight / AAA,490,50% / BOND29,5000,50%",
    "Symbol,Qty,Price,Value / AAA,10,20,200",
    "Symbol,Qty,Last Price / AAA,10,1.00",
    "Symbol,Qty,Value / AAA,10,300.00",
    "Symbol,Qty,Open Date,Close Date,Close Price / AAA,10,2023-01-02,2024-01-02,10.00",
    "Symbol,Qty,Cost / AAA,10,80.00 / AAA,10,95.00 / AAA,20,175.00",
    "Account,Symbol,Exchange,Qty / X,AAA,Nasdaq,4 / Y,AAA,Nasdaq Helsinki,6",
    "Symbol,Cost,Qty,Price / AAA,80,10,10 / BBB,5,20",
    "Symbol,Type,Qty / AAA,Dividend,10",
    "Symbol,Qty,Value / AAA,10,100 / USD CASH,20,20 / Yhteensä,,900",
    "Symbol,Qty,Exit,Entry / BBB,5,20.00,18.00",
    "Symbol,Qty,Price,Myyntihinta / BBB,5,18,20.00",
    "Symbol,Qty,Price,Value,Delta,Exposure / BBB,5,20,100,-1,-100",
    "Symbol,Qty,Price,Value,Nettoarvo / BBB,5,20,100,-100",
    "Symbol,Qty,Price,Value,Nettomäärä / AAA,10,10,100,10 / BBB,5,20,100,-5",
});

TEST(Exports, ThatAreOrdinaryAreComplete) {
  for (const Export& file : kOrdinary)
    EXPECT_EQ(worth_of_saved(file.text, file.quantity_column), file.right) << file.text;
}

TEST(Exports, ThatMeanSomethingElseAreNeverComplete) {
  for (const char* text : kTreacherous)
    EXPECT_THAT(worth_of_saved(text), testing::ContainsRegex("line |refused")) << text;
}

}  // namespace
}  // namespace kestrel::valuation
