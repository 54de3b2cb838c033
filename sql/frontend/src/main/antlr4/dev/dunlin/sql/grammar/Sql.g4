// PostgreSQL's syntax, as far as Dunlin runs it or refuses it by name.
//
// It is parsed with SLL prediction alone, so no choice may depend on which rule called this one.
// No choice looks past a whole expression or query either: a pass over the tokens has already
// turned each parenthesis that opens a query into a QUERY_OPEN, and each that has a field after
// it into a FIELD_OPEN. That pass also finds the keywords that PostgreSQL takes for names.
// Rules named `unsupported...` match only enough of a feature to name it.
grammar Sql;

options { caseInsensitive = true; }

tokens { QUERY_OPEN, FIELD_OPEN, ASOF, MATCH_CONDITION, QUALIFY, IGNORE, RESPECT }

terminated : statement (';' | EOF) ;

statement : query | subscribe | definition | write | copy | session | declare | explain | prepare | execute | access | connector ;

prepare : PREPARE identifier ('(' type (',' type)* ')')? AS statement ;

execute : EXECUTE identifier row? ;

subscribe : SUBSCRIBE name where? (AFTER operand)? (WITHOUT SNAPSHOT)? (WITH '(' label ')')? ;

source : query | subscribe ;

declare : DECLARE identifier cursorOption* CURSOR ((WITH | WITHOUT) HOLD)? FOR source ;

cursorOption : BINARY | NO? IDENTIFIER ;

explain
  : EXPLAIN (ANALYZE | VERBOSE | '(' explainOption (',' explainOption)* ')')*
    (query | definition | write | (MATERIALIZED VIEW)? name)
  ;

explainOption : (IDENTIFIER | ANALYZE | VERBOSE) optionValue? ;

// Definitions

definition
  : CREATE TABLE ifNotExists? name
    ( '(' (tableElement (',' tableElement)*)? ')' (WITH tableOptions)? unsupportedTableOption?
    | names? AS query (WITH NO? DATA)?
    )                                                                               # createTable
  | ALTER (TABLE | INDEX | MATERIALIZED? VIEW) (IF EXISTS)? ONLY? name
    alteration (',' alteration)*                                                    # alterTable
  | CREATE (OR REPLACE)? MATERIALIZED VIEW ifNotExists? name names? (WITH tableOptions)?
    AS query (WITH NO? DATA)?                                                       # createView
  | CREATE (OR REPLACE)? VIEW name names? (WITH tableOptions)?
    AS query (WITH identifier? CHECK identifier)?                                   # createPlainView
  | CREATE (OR REPLACE)? FUNCTION name functionParameters RETURNS (result=type | TABLE parenthesized)
      functionOption* (RETURN expression)?                                        # createFunction
    | DROP FUNCTION (IF EXISTS)? droppedFunction (',' droppedFunction)*
      (CASCADE | RESTRICT)?                                                       # dropFunction
    | CREATE UNIQUE? INDEX CONCURRENTLY? (ifNotExists? index=identifier)? ON ONLY? name
      (USING method=identifier)? '(' indexTerm (',' indexTerm)* ')' (include=IDENTIFIER names)?
      (WITH tableOptions)? where?                                                 # createIndex
    | DROP (TABLE | INDEX CONCURRENTLY? | MATERIALIZED? VIEW)
      (IF EXISTS)? name (',' name)* (CASCADE | RESTRICT)? # drop
  ;

indexTerm : operand operatorClass=IDENTIFIER? (ASC | DESC)? (NULLS (FIRST | LAST))? ;

functionParameters : '(' (functionParameter (',' functionParameter)*)? ')' ;

functionParameter : IN? (type | identifier type | direction=IDENTIFIER identifier type) ((DEFAULT | '=') expression)? ;

functionOption : AS string | IDENTIFIER (STRING | INTEGER)? | RETURNS NULL | ON NULL | BEGIN rest ;

droppedFunction : name functionParameters? ;

ifNotExists : IF NOT EXISTS ;

tableOptions : '(' tableOption (',' tableOption)* ')' ;

tableOption : label ('=' optionValue)? ;

alteration
  : ADD COLUMN? ifNotExists? tableElement                                 # addColumn
  | SET tableOptions                                                      # setOptions
  | SET SCHEMA identifier                                                 # setSchema
  | RESET tableOptions                                                    # resetOptions
  | IDENTIFIER (COLUMN? column=identifier)? TO newName=identifier         # rename
  | ALTER COLUMN? identifier
    ( (SET | DROP) NOT NULL | DROP DEFAULT | SET DEFAULT operand | RESTART (WITH? wholeNumber)?
    | (SET DATA)? word=IDENTIFIER type (USING expression)?
    )                                                                     # alterColumn
  | DROP (COLUMN | CONSTRAINT)? (IF EXISTS)? identifier (CASCADE | RESTRICT)? # dropFromTable
  | (ALTER | DROP | NO | SET label | IDENTIFIER) rest                     # unsupportedAlteration
  ;

check : CHECK '(' expression ')' ;

tableElement
  : (CONSTRAINT identifier)? (PRIMARY KEY names | check | unsupportedConstraint) # tableConstraint
  | identifier type columnConstraint*                                     # columnDefinition
  ;

columnConstraint
  : (CONSTRAINT identifier)? (PRIMARY KEY | NOT? NULL | DEFAULT operand | check | identity | unsupportedConstraint)
  ;

identity : GENERATED (ALWAYS | BY DEFAULT) AS IDENTITY ('(' sequenceOption+ ')')? ;

sequenceOption : NO IDENTIFIER | (START | IDENTIFIER) (WITH | BY)? wholeNumber ;

wholeNumber : ('+' | '-')? INTEGER ;

unsupportedConstraint
  : ( UNIQUE | FOREIGN KEY | REFERENCES | GENERATED ALWAYS AS parenthesized | EXCLUDE USING | COLLATE | LIKE
    | NOT? DEFERRABLE | INITIALLY
    ) (parenthesized | ~('(' | QUERY_OPEN | ')' | ',' | ';'))*
  ;

unsupportedTableOption : (INHERITS | PARTITION | TABLESPACE | USING | ON) rest ;

parenthesized : ('(' | QUERY_OPEN) (parenthesized | ~('(' | QUERY_OPEN | ')' | ';'))* ')' ;

rest : ~';'* ;

// Users and grants

access
  : ALTER (USER | ROLE) user (SET label (TO | '=') optionValue | RESET label) # setLimit
  | ALTER DEFAULT PRIVILEGES (FOR (USER | ROLE) creators=users)? (IN SCHEMA name (',' name)*)?
    (GRANT | REVOKE) privilege (',' privilege)* ON label (TO | FROM) grantees=users # grantByDefault
  | (CREATE | ALTER) (USER | ROLE) user WITH? userOption*                 # setUser
  | DROP (USER | ROLE) (IF EXISTS)? users                                 # dropUser
  | (GRANT | REVOKE) privilege (',' privilege)*
    (ON (ALL objects=label IN)? (kind=SCHEMA | kind=DATABASE | TABLE)? name (',' name)*)?
    (TO | FROM) users (CASCADE | RESTRICT | option=WITH rest)?            # grant
  | CREATE SCHEMA ifNotExists? (AUTHORIZATION user | identifier (AUTHORIZATION user)?) # createSchema
  | DROP SCHEMA (IF EXISTS)? identifier (',' identifier)* (CASCADE | RESTRICT)? # dropSchema
  | COMMENT ON MATERIALIZED? label name IS (string | NULL)                # comment
  | REASSIGN OWNED BY users TO user                                       # reassign
  ;

// Any token is taken, so that a misplaced password is not repeated in a syntax error.
userOption : PASSWORD (string | NULL) | IDENTIFIER LIMIT wholeNumber | IN ROLE users | ~';' ;

users : user (',' user)* ;

user : identifier | CURRENT_USER | CURRENT_ROLE | SESSION_USER ;

privilege : (ALL PRIVILEGES? | SELECT | CREATE | REFERENCES | identifier) names? ;

// Sources, sinks and subscriptions

connector
  : CREATE (SOURCE ifNotExists? name INTO | SINK ifNotExists? name FROM) name WITH connectorOptions
  | CREATE SINK ifNotExists? name FROM name INTO name (WITH connectorOptions)?
  | ALTER (SOURCE | SINK) name SET connectorOptions
  | (CREATE SUBSCRIPTION ifNotExists? | ALTER SUBSCRIPTION) name connectorOptions
  | DROP (SOURCE | SINK | SUBSCRIPTION) (IF EXISTS)? name
  ;

// Any token is taken, so that a misplaced secret is not repeated in a syntax error.
// They may follow a name. If they could start with a dot, the parser would look ahead to the end of
// the statement at the dot of every qualified name.
connectorOptions : ((string | ~(';' | '.')) (string | ~';')*)? ;

// Writes

write
  : ( INSERT INTO name (AS identifier)? names? overriding? (query | DEFAULT VALUES) onConflict?
    | UPDATE ONLY? name (AS? identifier)? assignments from? where?
    | DELETE FROM ONLY? name (AS? identifier)? (USING table (',' table)*)? where?
    )
    (RETURNING items)?
  | TRUNCATE TABLE? ONLY? name (',' rest)? (CASCADE | RESTRICT)?
  ;

onConflict
  : ON CONFLICT (names indexPredicate? | ON CONSTRAINT identifier)? DO (NOTHING | UPDATE assignments where?)
  ;

indexPredicate : where ;

overriding : OVERRIDING label label ;

part : '[' expression? (':' expression?)? ']' ;

assignments : SET assignment (',' assignment)* ;

assignment : identifier part* '=' expression | names '=' (ROW? row | subquery) ;

copy
  : COPY BINARY? (name names? | subquery | '(' subscribe ')') (FROM | TO) (STDIN | STDOUT | PROGRAM? string)
    WITH? ('(' copyOption (',' copyOption)* ')' | oldCopyOption*) where?
  ;

copyOption : label (optionValue | '(' optionValue (',' optionValue)* ')')? ;

oldCopyOption
  : BINARY | CSV | HEADER | FREEZE
  | (DELIMITER | NULL | QUOTE | ESCAPE | ENCODING) AS? string
  | FORCE (QUOTE | NOT? NULL) (star='*' | identifier (',' identifier)*)
  ;

optionValue : label | string | ('+' | '-')? (INTEGER | DECIMAL) | '*' ;

// Sessions

session
  : SET (SESSION CHARACTERISTICS AS)? TRANSACTION transactionModes                # setTransaction
  | SET (SESSION | LOCAL)?
    ( name (TO | '=') optionValue (',' optionValue)*
    | (TIME ZONE | NAMES | SCHEMA | ROLE) optionValue
    | TIME ZONE INTERVAL string (HOUR TO MINUTE)?
    )                                                                             # set
  | (SHOW | RESET) (ALL | TIME ZONE | TRANSACTION ISOLATION LEVEL | name)         # showOrReset
  | (BEGIN (WORK | TRANSACTION)? | START TRANSACTION) transactionModes?           # begin
  | (COMMIT | END | ROLLBACK | ABORT) (WORK | TRANSACTION)?
    (AND NO? CHAIN | TO SAVEPOINT? identifier)?                                   # end
  | (FETCH | MOVE) (NEXT | direction=identifier)? (ALL | minus='-'? INTEGER)?
    (FROM | IN)? cursor=identifier                                                # fetch
  | (SAVEPOINT | RELEASE SAVEPOINT?) identifier                                   # savepoint
  | (CLOSE | DEALLOCATE PREPARE?) (ALL | identifier)                              # release
  | REFRESH MATERIALIZED VIEW CONCURRENTLY? name (WITH DATA)?                     # refresh
  | LOCK TABLE? name (',' name)* (IN how+=label+ )?                               # lock
  | UNLISTEN ('*' | identifier)                                                   # unlisten
  | DISCARD (ALL | identifier)                                                    # discard
  ;

transactionModes : transactionMode (','? transactionMode)* ;

transactionMode
  : ISOLATION LEVEL isolation
  | READ (ONLY | WRITE)
  | NOT? DEFERRABLE
  ;

isolation : SERIALIZABLE | REPEATABLE READ | READ (COMMITTED | UNCOMMITTED) ;

// Queries

query : with (ordered | unsupportedWrite) | ordered ;

ordered : body orderBy? (limit offset? | offset limit?)? unsupportedLocking? ;

subquery : QUERY_OPEN query ')' | '(' subquery ')' ;

with : WITH RECURSIVE? commonTable (',' commonTable)* ;

commonTable : identifier names? AS (NOT? MATERIALIZED)? (subquery | '(' unsupportedWrite ')') ;

unsupportedWrite : (INSERT | UPDATE | DELETE) (parenthesized | ~('(' | QUERY_OPEN | ')' | ';'))* ;

unsupportedLocking : FOR (UPDATE | NO | KEY | IDENTIFIER) ~(')' | ';')* ;

body
  : body operator=INTERSECT (ALL | DISTINCT)? body         # setOperation
  | body operator=(UNION | EXCEPT) (ALL | DISTINCT)? body  # setOperation
  | SELECT (ALL | DISTINCT (ON row)?)? items? (INTO name)? from? where?
    (GROUP BY (ALL | distinctSets=DISTINCT)? grouping (',' grouping)*)? (HAVING expression)?
    (qualify (WINDOW namedWindow (',' namedWindow)*)? | WINDOW namedWindow (',' namedWindow)* qualify?)?               # select
  | VALUES row (',' row)*                                  # values
  | TABLE name                                             # wholeTable
  | subquery                                               # nestedQuery
  ;

items : item (',' item)* ;

item : (name '.')? '*' | expression (AS label | identifier)? ;

from : FROM table (',' table)* ;

where : WHERE expression ;

qualify : QUALIFY expression ;

grouping : '(' ')' | GROUPING SETS '(' grouping (',' grouping)* ')' | expression ;

orderBy : ORDER BY sortKey (',' sortKey)* ;

sortKey : expression (ASC | DESC | USING comparator)? (NULLS (FIRST | LAST))? ;

limit
  : LIMIT (ALL | expression)
  | FETCH (FIRST | NEXT) operand? (ROW | ROWS) (ONLY | WITH TIES)
  ;

offset : OFFSET expression (ROW | ROWS)? ;

table : tableLeaf join* ;

join
  : (CROSS | NATURAL joinKind?) JOIN tableLeaf
  | joinKind? JOIN tableLeaf join* (ON expression | USING names (AS identifier)?)
    | (ASOF joinKind? | joinKind ASOF) JOIN tableLeaf matchCondition? (ON expression | USING names)?
    ;

matchCondition : MATCH_CONDITION '(' expression ')' ;

joinKind : INNER | (LEFT | RIGHT | FULL) OUTER? ;

tableLeaf
  : ONLY? name alias? (TABLESAMPLE identifier parenthesized)?   # namedTable
  | LATERAL? QUERY_OPEN query ')' alias?                        # derivedTable
  | '(' table ')' alias?                                        # nestedTable
  | LATERAL? name ('(' | QUERY_OPEN TABLE) (expression sessionKey? (',' expression)*)? ')'
    (WITH IDENTIFIER)? alias?                                   # tableFunction
  | TABLE '(' tableLeaf ')' alias?                              # wrappedTable
  ;

sessionKey : PARTITION BY expression ;

alias : AS? identifier names? ;

namedWindow : identifier AS window ;

window
  : '(' identifier? (PARTITION BY expression (',' expression)*)? orderBy? frame? ')'
  ;

frame
  : (ROWS | RANGE | GROUPS) (BETWEEN frameEdge AND frameEdge | frameEdge)
    (EXCLUDE (CURRENT ROW | GROUP | TIES | NO OTHERS))?
  ;

frameEdge : CURRENT ROW | (UNBOUNDED | operand) (PRECEDING | FOLLOWING) ;

// Expressions, from the tightest binding to the loosest

expression
  : operand                                                                    # plain
  | expression NOT? BETWEEN SYMMETRIC? operand AND operand                     # between
  | expression NOT? IN (QUERY_OPEN query ')' | row)                            # in
  | expression NOT? (LIKE | ILIKE | SIMILAR TO) operand (ESCAPE operand)?      # like
  | expression NOT? operator=(LIKE | ILIKE | SYMBOL)
    (ANY | SOME | ALL) (QUERY_OPEN query ')' | row)                            # quantifiedMatch
  | expression (comparator | OPERATOR '(' identifier '.' comparator ')')
    (ANY | SOME | ALL) (QUERY_OPEN query ')' | row)                            # quantified
  | expression comparator expression                                           # comparison
  | expression (IS NOT? (NULL | TRUE | FALSE | UNKNOWN) | ISNULL | NOTNULL)    # is
  | expression IS NOT? IDENTIFIER+                                             # unsupportedTest
  | expression IS NOT? DISTINCT FROM expression                                # distinctFrom
  | NOT expression                                                             # not
  | expression operator=AND expression                                         # logical
  | expression operator=OR expression                                          # logical
  ;

comparator : '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=' ;

operand
  : (INTEGER | DECIMAL)                                                        # number
  | string                                                                     # quoted
  | (NULL | TRUE | FALSE | DEFAULT)                                            # keywordValue
  | PARAMETER                                                                  # parameter
  | INTERVAL string intervalUnit (TO intervalUnit)?                            # intervalInUnits
  | scalarType string                                                          # typedLiteral
  | CAST '(' expression AS type ')'                                            # cast
  | CASE expression? when+ (ELSE otherwise=expression)? END                    # case
  | EXISTS subquery                                                            # exists
  | EXTRACT '(' (identifier | string) FROM expression ')'                      # extract
  | POSITION '(' operand IN operand ')'                                        # position
  | SUBSTRING '(' text=expression
    ((FROM | ',') first=expression)? ((FOR | ',') count=expression)?
    (FROM lateFirst=expression)? ')'                                           # substring
  | OVERLAY parenthesized                                                      # overlay
  | TRIM '(' (BOTH | LEADING | TRAILING)? FROM?
    expression ((separator=FROM | ',') expression)? ')'                        # trim
  | ( CURRENT_CATALOG | CURRENT_DATE | CURRENT_ROLE | CURRENT_SCHEMA | CURRENT_TIME
    | CURRENT_TIMESTAMP | CURRENT_USER | LOCALTIME | LOCALTIMESTAMP | SESSION_USER | USER
    ) modifiers?                                                               # sessionValue
  | ARRAY ('[' (expression (',' expression)*)? ']' | subquery)                 # array
  | functionName
    '(' (star='*' | (ALL | DISTINCT)? expression (',' expression)* nullTreatment? orderBy?)? ')'
      nullTreatment? withinGroup? (FILTER '(' where ')')? (OVER (identifier | window))? # call
  | name '.' '*'                                                               # wholeRow
  | name                                                                       # column
  | QUERY_OPEN query ')'                                                       # scalarQuery
  | FIELD_OPEN expression ')' '.' label                                        # field
  | row                                                                        # nested
  | operand cast='::' type                                                     # postfixCast
  | operand '[' expression (':' expression)? ']'                               # subscript
  | sign=('+' | '-') operand                                                   # signed
  | operand COLLATE name                                                       # collate
  | operand AT TIME ZONE operand                                               # atTimeZone
  | operand operator='^' operand                                               # binary
  | operand operator=('*' | '/' | '%') operand                                 # binary
  | operand operator=('+' | '-') operand                                       # binary
  | sign=SYMBOL operand                                                        # signed
  | operand
    (operator=(SYMBOL | OVERLAPS) | OPERATOR '(' (identifier '.')? operator=~(')' | ';') ')')
    operand                                                                    # binary
  | identifier ('=>' | ':=') operand                                           # namedArgument
  ;

functionName
  : IDENTIFIER | QUOTED_IDENTIFIER | identifier '.' label
  | LEFT | RIGHT | CURRENT_SCHEMA | GROUPING | REPLACE | ROW | IF | intervalUnit
  ;

nullTreatment : (IGNORE | RESPECT) NULLS ;

withinGroup : WITHIN GROUP '(' orderBy ')' ;

when : WHEN expression THEN expression ;

row : '(' expression (',' expression)* ')' ;

intervalUnit : YEAR | MONTH | DAY | HOUR | MINUTE | SECOND ;

type : scalarType (array='[' INTEGER? ']' | array=ARRAY)* ;

scalarType
  : DOUBLE PRECISION
  | (CHARACTER | CHAR) VARYING modifiers?
  | (TIMESTAMP | TIME) modifiers? (WITH | WITHOUT) TIME ZONE
  | INTERVAL intervalUnit (TO intervalUnit)? modifiers?
  | name modifiers?
  ;

modifiers : '(' INTEGER (',' minus='-'? INTEGER)? ')' ;

string : STRING | ESCAPED_STRING | DOLLAR_STRING | UNSUPPORTED_STRING ;

// Names

names : '(' identifier (',' identifier)* ')' ;

name : identifier ('.' label)* ;

label : identifier | reserved ;

identifier
  : IDENTIFIER | QUOTED_IDENTIFIER
  | ABORT | ADD | AFTER | ALTER | ANALYZE | AT | BEGIN | BINARY | BY | CASCADE | CHAIN | CHAR | CHARACTER
  | CHARACTERISTICS | CLOSE | COMMIT | COMMITTED | CONFLICT | COPY | CSV | CURSOR | DATA | DAY
  | DEALLOCATE | DECLARE | DELETE | DELIMITER | DISCARD | DOUBLE | DROP | ENCODING | ESCAPE
  | EXCLUDE | EXECUTE | EXPLAIN | EXTRACT | FILTER | FIRST | FORCE | FREEZE | GENERATED | GROUPING | GROUPS
  | HEADER | HOLD | HOUR | IF | INHERITS | INSERT | INTERVAL | ISOLATION | KEY | LAST | LEVEL | LOCAL
  | MATERIALIZED | MINUTE | MONTH | MOVE | NAMES | NEXT | NO | NOTHING | NULLS | OPERATOR | OVER | OVERLAY
  | PARTITION | POSITION | PRECISION | PREPARE | PROGRAM | QUOTE | RANGE | READ | RECURSIVE
  | RELEASE | REPEATABLE | REPLACE | RESET | RESTRICT | ROLLBACK | ROW | ROWS | SAVEPOINT | SCHEMA | SECOND
  | SERIALIZABLE | SESSION | SET | SETS | SHOW | SINK | SNAPSHOT | SOURCE | START | STDIN | STDOUT | SUBSCRIBE
  | SUBSCRIPTION | SUBSTRING | TABLESPACE | TIES | TIME | TIMESTAMP | TRANSACTION | TRIM | TRUNCATE | UNCOMMITTED
  | UNKNOWN | UNLISTEN | UPDATE | VARYING | VERBOSE | VIEW | WITHIN | WITHOUT | WORK | WRITE | YEAR | ZONE
  | DATABASE | GRANT | OWNED | PASSWORD | PRIVILEGES | REASSIGN | REVOKE | ROLE
  | ALWAYS | AUTHORIZATION | COMMENT | IDENTITY | LOCK | OVERRIDING | REFRESH | RESTART
  | CURRENT | FOLLOWING | OTHERS | PRECEDING | UNBOUNDED | CONCURRENTLY | INDEX
    | FUNCTION | RETURN | RETURNS
  ;

reserved
  : ALL | AND | ANY | ARRAY | AS | ASC | BETWEEN | BOTH | CASE | CAST | CHECK | COLLATE | COLUMN | CONSTRAINT
  | CREATE | CROSS | CURRENT_CATALOG | CURRENT_DATE | CURRENT_ROLE | CURRENT_SCHEMA
  | CURRENT_TIME | CURRENT_TIMESTAMP | CURRENT_USER | DEFAULT | DEFERRABLE | DESC | DISTINCT
  | DO | ELSE | END | EXCEPT | EXISTS | FALSE | FETCH | FOR | FOREIGN | FROM | FULL | GROUP | HAVING
  | ILIKE | IN | INITIALLY | INNER | INTERSECT | INTO | IS | ISNULL | JOIN | LATERAL | LEADING | LEFT
  | LIKE | LIMIT | LOCALTIME | LOCALTIMESTAMP | NATURAL | NOT | NOTNULL | NULL | OFFSET | ON | ONLY
  | OR | ORDER | OUTER | OVERLAPS | PRIMARY | REFERENCES | RETURNING | RIGHT | SELECT
  | SESSION_USER | SIMILAR | SOME | SYMMETRIC | TABLE | TABLESAMPLE | THEN | TO | TRAILING | TRUE
  | UNION | UNIQUE | USER | USING | VALUES | WHEN | WHERE | WINDOW | WITH
  ;

// Tokens

ABORT : 'abort' ;  ADD : 'add' ;  AFTER : 'after' ;  ALTER : 'alter' ;
   ALL : 'all' ;  ALWAYS : 'always' ;  ANALYZE : 'analyze' ;  AND : 'and' ;
ANY : 'any' ;  ARRAY : 'array' ;  AS : 'as' ;  ASC : 'asc' ;  AT : 'at' ;  AUTHORIZATION : 'authorization' ;
BEGIN : 'begin' ;  BETWEEN : 'between' ;  BINARY : 'binary' ;  BOTH : 'both' ;  BY : 'by' ;
CASCADE : 'cascade' ;  CASE : 'case' ;  CAST : 'cast' ;  CHAIN : 'chain' ;  CHAR : 'char' ;
CHARACTER : 'character' ;  CHARACTERISTICS : 'characteristics' ;  CHECK : 'check' ;
CLOSE : 'close' ;  COLLATE : 'collate' ;  COLUMN : 'column' ;  COMMIT : 'commit' ;  COMMITTED : 'committed' ;
COMMENT : 'comment' ;  CONCURRENTLY : 'concurrently' ;
CONFLICT : 'conflict' ;  CONSTRAINT : 'constraint' ;  COPY : 'copy' ;  CREATE : 'create' ;
CROSS : 'cross' ;  CSV : 'csv' ;  CURRENT_CATALOG : 'current_catalog' ;
CURRENT_DATE : 'current_date' ;  CURRENT_ROLE : 'current_role' ;
CURRENT_SCHEMA : 'current_schema' ;  CURRENT_TIME : 'current_time' ;
CURRENT : 'current' ;
CURRENT_TIMESTAMP : 'current_timestamp' ;  CURRENT_USER : 'current_user' ;  CURSOR : 'cursor' ;
DATA : 'data' ;  DAY : 'day' ;  DEALLOCATE : 'deallocate' ;  DECLARE : 'declare' ;
DEFAULT : 'default' ;  DEFERRABLE : 'deferrable' ;  DELETE : 'delete' ;  DELIMITER : 'delimiter' ;
DESC : 'desc' ;  DISCARD : 'discard' ;  DISTINCT : 'distinct' ;  DO : 'do' ;  DOUBLE : 'double' ;
DATABASE : 'database' ;  DROP : 'drop' ;
ELSE : 'else' ;  ENCODING : 'encoding' ;  END : 'end' ;  ESCAPE : 'escape' ;  EXCEPT : 'except' ;
EXCLUDE : 'exclude' ;  EXECUTE : 'execute' ;  EXISTS : 'exists' ;  EXPLAIN : 'explain' ;  EXTRACT : 'extract' ;
FALSE : 'false' ;  FETCH : 'fetch' ;  FILTER : 'filter' ;  FIRST : 'first' ;  FOR : 'for' ;
FORCE : 'force' ;  FOREIGN : 'foreign' ;  FREEZE : 'freeze' ;  FROM : 'from' ;  FULL : 'full' ;
FOLLOWING : 'following' ;
FUNCTION : 'function' ;
GENERATED : 'generated' ;  GROUP : 'group' ;  GROUPING : 'grouping' ;  GROUPS : 'groups' ;
GRANT : 'grant' ;
HAVING : 'having' ;  HEADER : 'header' ;  HOLD : 'hold' ;  HOUR : 'hour' ;
IDENTITY : 'identity' ;  IF : 'if' ;  ILIKE : 'ilike' ;  IN : 'in' ;  INDEX : 'index' ;
INHERITS : 'inherits' ;  INITIALLY : 'initially' ;
INNER : 'inner' ;  INSERT : 'insert' ;  INTERSECT : 'intersect' ;  INTERVAL : 'interval' ;
INTO : 'into' ;  IS : 'is' ;  ISNULL : 'isnull' ;  ISOLATION : 'isolation' ;
JOIN : 'join' ;
KEY : 'key' ;
LAST : 'last' ;  LATERAL : 'lateral' ;  LEADING : 'leading' ;  LEFT : 'left' ;  LEVEL : 'level' ;
LIKE : 'like' ;  LIMIT : 'limit' ;  LOCAL : 'local' ;  LOCALTIME : 'localtime' ;
LOCALTIMESTAMP : 'localtimestamp' ;  LOCK : 'lock' ;
MATERIALIZED : 'materialized' ;  MINUTE : 'minute' ;  MONTH : 'month' ;  MOVE : 'move' ;
NAMES : 'names' ;  NATURAL : 'natural' ;  NEXT : 'next' ;  NO : 'no' ;  NOT : 'not' ;
NOTHING : 'nothing' ;  NOTNULL : 'notnull' ;  NULL : 'null' ;  NULLS : 'nulls' ;
OFFSET : 'offset' ;  ON : 'on' ;  ONLY : 'only' ;  OPERATOR : 'operator' ;  OR : 'or' ;
ORDER : 'order' ;  OUTER : 'outer' ;  OVER : 'over' ;  OVERLAPS : 'overlaps' ;
OTHERS : 'others' ;  OVERLAY : 'overlay' ;  OVERRIDING : 'overriding' ;  OWNED : 'owned' ;
PARTITION : 'partition' ;  POSITION : 'position' ;  PRECISION : 'precision' ;  PREPARE : 'prepare' ;
PRECEDING : 'preceding' ;  PRIMARY : 'primary' ;  PROGRAM : 'program' ;
PASSWORD : 'password' ;  PRIVILEGES : 'privileges' ;
QUOTE : 'quote' ;
RANGE : 'range' ;  READ : 'read' ;  RECURSIVE : 'recursive' ;  REFERENCES : 'references' ;
RELEASE : 'release' ;  REPEATABLE : 'repeatable' ;  REPLACE : 'replace' ;  RESET : 'reset' ;  RESTRICT : 'restrict' ;  RETURN : 'return' ;
RETURNING : 'returning' ;
RETURNS : 'returns' ;
RIGHT : 'right' ;  ROLLBACK : 'rollback' ;  ROW : 'row' ;  ROWS : 'rows' ;
REASSIGN : 'reassign' ;  REFRESH : 'refresh' ;  RESTART : 'restart' ;  REVOKE : 'revoke' ;  ROLE : 'role' ;
SAVEPOINT : 'savepoint' ;  SCHEMA : 'schema' ;  SECOND : 'second' ;  SELECT : 'select' ;
SERIALIZABLE : 'serializable' ;  SESSION : 'session' ;  SESSION_USER : 'session_user' ;
SET : 'set' ;  SETS : 'sets' ;  SHOW : 'show' ;  SIMILAR : 'similar' ;  SNAPSHOT : 'snapshot' ;
SINK : 'sink' ;  SOME : 'some' ;  SOURCE : 'source' ;  START : 'start' ;  STDIN : 'stdin' ;  STDOUT : 'stdout' ;
SUBSCRIBE : 'subscribe' ;  SUBSCRIPTION : 'subscription' ;  SUBSTRING : 'substring' ;  SYMMETRIC : 'symmetric' ;
TABLE : 'table' ;  TABLESAMPLE : 'tablesample' ;  TABLESPACE : 'tablespace' ;  THEN : 'then' ;
TIES : 'ties' ;  TIME : 'time' ;  TIMESTAMP : 'timestamp' ;  TO : 'to' ;  TRAILING : 'trailing' ;
TRANSACTION : 'transaction' ;  TRIM : 'trim' ;  TRUNCATE : 'truncate' ;  TRUE : 'true' ;
UNCOMMITTED : 'uncommitted' ;  UNION : 'union' ;  UNIQUE : 'unique' ;  UNKNOWN : 'unknown' ;
UNBOUNDED : 'unbounded' ;  UNLISTEN : 'unlisten' ;  UPDATE : 'update' ;  USER : 'user' ;  USING : 'using' ;
VALUES : 'values' ;  VARYING : 'varying' ;  VERBOSE : 'verbose' ;  VIEW : 'view' ;
WHEN : 'when' ;  WHERE : 'where' ;  WINDOW : 'window' ;  WITH : 'with' ;  WITHIN : 'within' ;
WITHOUT : 'without' ;  WORK : 'work' ;  WRITE : 'write' ;
YEAR : 'year' ;
ZONE : 'zone' ;

SEMICOLON : ';' ;
OPEN : '(' ;
SHUT : ')' ;

SYMBOL
  : '||' | '->' | '->>' | '#>' | '#>>' | '@>' | '<@' | '?' | '?|' | '?&' | '^@' | '&&' | '#-' | '@?' | '@@'
  | '!'? ('~' | '~*' | '~~' | '~~*') | '&' | '|' | '#' | '<<' | '>>' | '<<=' | '>>=' | '@' | '|/' | '||/'
  | '~' [<>] '='? '~'
  ;

INTEGER : DIGITS ;
DECIMAL : (DIGITS '.' DIGITS? | '.' DIGITS) EXPONENT? | DIGITS EXPONENT ;
PARAMETER : '$' DIGITS ;

// Otherwise 0x1F and 1_000 would be read as a number and its alias.
JUNK_NUMBER : (INTEGER | DECIMAL | PARAMETER) LETTER ;

STRING : '\'' (~'\'' | '\'\'')* '\'' ;
ESCAPED_STRING : 'e\'' (~['\\] | '\'\'' | '\\' .)* '\'' ;
UNSUPPORTED_STRING : ('b' | 'x' | 'n' | 'u&') STRING | 'u&' QUOTED_IDENTIFIER ;
DOLLAR_STRING
  : '$' (LETTER (LETTER | [0-9])*)? '$'
    { if (!Delimited.skipThrough(_input, getText())) setType(UNTERMINATED); }
  ;

IDENTIFIER : LETTER (LETTER | [0-9$])* ;
QUOTED_IDENTIFIER : '"' (~'"' | '""')+ '"' ;

SPACE : [ \t\r\n\f]+ -> skip ;
LINE_COMMENT : '--' ~[\r\n]* -> skip ;
BLOCK_COMMENT : '/*' { if (Delimited.skipComment(_input)) skip(); else setType(UNTERMINATED); } ;

UNTERMINATED : '\'' (~'\'' | '\'\'')* | '"' (~'"' | '""')* ;
STRAY : . ;

fragment DIGITS : [0-9]+ ;
fragment EXPONENT : 'e' [+-]? DIGITS ;
fragment LETTER options { caseInsensitive = false; } : [a-zA-Z_\u0080-\u{10FFFF}] ;
